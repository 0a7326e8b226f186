/** Reading JSON of a known shape. A reader throws on anything else. */

import { parse } from "lossless-json";

export type Reader<T> = (json: unknown) => T;

/** `JSON.parse` would round a 64-bit integer in metadata. */
export function parseJson(body: string): unknown {
  if (!/\d{16}/.test(body)) {
    return JSON.parse(body);
  }
  return parse(body, null, (digits) => {
    const isLongInteger = /^-?\d+$/.test(digits) && !Number.isSafeInteger(Number(digits));
    return isLongInteger ? BigInt(digits) : Number(digits);
  });
}

export function fields(json: unknown): Record<string, unknown> {
  return typeof json === "object" && json !== null ? (json as Record<string, unknown>) : expected("an object");
}

export function list<T>(read: Reader<T>, json: unknown): T[] {
  return Array.isArray(json) ? json.map(read) : expected("an array");
}

export function optional<T>(read: Reader<T>, json: unknown): T | undefined {
  return json === undefined || json === null ? undefined : read(json);
}

export function oneOf<T extends string>(words: readonly T[], json: unknown): T {
  return words.find((word) => word === json) ?? expected(words.join(" or "));
}

export function text(json: unknown): string {
  return typeof json === "string" ? json : expected("a string");
}

export function flag(json: unknown): boolean {
  return typeof json === "boolean" ? json : expected("a boolean");
}

export function amount(json: unknown): bigint {
  return BigInt(text(json));
}

export function accountId(json: unknown): number {
  return Number(amount(json));
}

export function time(json: unknown): Date {
  return new Date(text(json));
}

function expected(what: string): never {
  throw new TypeError(`expected ${what}`);
}
