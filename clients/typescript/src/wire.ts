/** The two ways to make one HTTP request: by Node's own client, or by a caller's `fetch`. */

import * as http from "node:http";
import * as https from "node:https";
import { urlToHttpOptions } from "node:url";

/** A connection that has been idle for longer is closed, since a proxy may be about to do that. */
const MAX_IDLE_MS = 5000;
/** To each teller. */
const MAX_IDLE_CONNECTIONS = 1024;

export interface Request {
  /** The teller's. */
  url: string;
  path: string;
  method: string;
  headers: Record<string, string>;
  body?: string;
  /** It is told of each piece of the answer. */
  onPiece: () => void;
}

/** A request that is under way. */
export interface Exchange {
  answer: Promise<{ status: number; text: string }>;
  /** Has `answer` fail with this reason. */
  abort: (reason: unknown) => void;
}

export type Wire = (request: Request) => Exchange;

/** It takes a quarter of the time that `fetch` does. Idle connections keep no process alive. */
export function nodeWire(urls: readonly string[]): Wire {
  const tellers = new Map(urls.map((url) => [url, connectionsTo(new URL(url))]));
  return ({ url, path, method, headers, body, onPiece }) => {
    const { client, hostname, port, prefix, agent } = tellers.get(url) ?? connectionsTo(new URL(url));
    const request = client.request({ hostname, port, path: prefix + path, method, headers, agent });
    const answer: Exchange["answer"] = new Promise((resolve, reject) => {
      request.on("error", reject).on("response", (response) => {
        const pieces: Buffer[] = [];
        response.on("error", reject).on("data", (piece: Buffer) => {
          pieces.push(piece);
          onPiece();
        });
        response.on("end", () => {
          resolve({ status: response.statusCode ?? 0, text: Buffer.concat(pieces).toString() });
        });
      });
    });
    // Beside a body that is a string, Node would write the headers in UTF-8 too.
    request.end(body === undefined ? undefined : Buffer.from(body));
    return { answer, abort: (reason) => request.destroy(new Error("it was ended", { cause: reason })) };
  };
}

function connectionsTo(url: URL) {
  const client = url.protocol === "https:" ? https : http;
  const { hostname, port } = urlToHttpOptions(url);
  const agent = new client.Agent({ keepAlive: true, timeout: MAX_IDLE_MS, maxFreeSockets: MAX_IDLE_CONNECTIONS });
  return { client, hostname, port, prefix: url.pathname.replace(/\/$/, ""), agent };
}

export function fetchWire(fetch: typeof globalThis.fetch): Wire {
  return ({ url, path, method, headers, body, onPiece }) => {
    const ending = new AbortController();
    const ask = async (): Exchange["answer"] => {
      const response = await fetch(url + path, { method, headers, body, signal: ending.signal, redirect: "manual" });
      const watch = new TransformStream<Uint8Array, Uint8Array>({
        transform(piece, rest) {
          onPiece();
          rest.enqueue(piece);
        },
      });
      return { status: response.status, text: await new Response(response.body?.pipeThrough(watch)).text() };
    };
    return { answer: ask(), abort: ending.abort.bind(ending) };
  };
}
