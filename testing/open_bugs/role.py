"""Stand-ins on loopback for S3, and for the agent that gives a pod its role's credentials."""

import datetime
import json
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from .site import Site

Reply = tuple[int, bytes]


def serve(site: Site, answer: Callable[[BaseHTTPRequestHandler, bytes], Reply]) -> str:
    """Gives the server's URL."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self) -> None:
            code, body = answer(self, self.rfile.read(int(self.headers["Content-Length"] or 0)))
            self.send_response_only(code)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("ETag", '"0"')
            self.send_header("Last-Modified", self.date_time_string())
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

        do_HEAD = do_PUT = do_DELETE = do_GET

    class Server(ThreadingHTTPServer):
        request_queue_size = 512

    server = site.cleanup.enter_context(Server(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


class Role:
    """Gives its present `session`, which has `seconds_left` whenever it is given."""

    def __init__(self, site: Site, seconds_left: int) -> None:
        self.session, self.is_down = "first", False
        self._left = datetime.timedelta(seconds=seconds_left)
        (site.root / "pod-token").write_text("for-tests")
        self.environment = {
            "AWS_CONTAINER_CREDENTIALS_FULL_URI": serve(site, self._answer),
            "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": str(site.root / "pod-token"),
        }

    def _answer(self, _request: BaseHTTPRequestHandler, _body: bytes) -> Reply:
        end = datetime.datetime.now(datetime.UTC) + self._left
        keys = {"AccessKeyId": "FORTESTS", "SecretAccessKey": "for-tests"}
        session = {"Token": self.session, "Expiration": end.strftime("%Y-%m-%dT%H:%M:%SZ")}
        return (503, b"") if self.is_down else (200, json.dumps(keys | session).encode())


class Bucket:
    """Keeps objects, lists none, and turns the sessions in `refused` away."""

    def __init__(self, site: Site) -> None:
        self.objects: dict[str, bytes] = {}
        self.refused: set[str] = set()
        endpoint = serve(site, self._answer)
        self.settings = ['objects.url="s3://payments/kedge"', f'objects.endpoint="{endpoint}"']

    def _answer(self, request: BaseHTTPRequestHandler, body: bytes) -> Reply:
        url = urlsplit(request.path)
        if request.headers["x-amz-security-token"] in self.refused:
            return 400, b"<Error><Code>ExpiredToken</Code></Error>"
        if request.command == "PUT":
            self.objects[url.path] = body
            return 200, b""
        if "list-type" in url.query:
            return 200, b"<ListBucketResult></ListBucketResult>"
        if url.path in self.objects:
            return 200, self.objects[url.path]
        return 404, b"<Error><Code>NoSuchKey</Code></Error>"
