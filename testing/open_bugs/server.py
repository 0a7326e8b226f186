"""A stand-in for somebody else's HTTP server, such as S3 or a webhook's receiver."""

import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from .site import Site

Respond = Callable[[BaseHTTPRequestHandler, bytes], tuple[int, bytes]]


def serve(site: Site, respond: Respond) -> str:
    """Answers each request with the status and body that `respond` gives. Returns the URL."""

    class Handler(BaseHTTPRequestHandler):
        def answer(self) -> None:
            status, body = respond(self, self.rfile.read(int(self.headers["Content-Length"] or 0)))
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_HEAD = do_POST = do_PUT = answer

        def log_message(self, format: str, *args: object) -> None:
            pass

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    site.cleanup.enter_context(server)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    site.cleanup.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"
