// The worker's Argon2id, in this thread so that the test can read the module's memory.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";

import { initSync, stretchInPlace } from "../dist/generated/splitpass.js";

const { memory } = initSync({
  module: readFileSync(new URL(import.meta.resolve("splitpass/splitpass.wasm"))),
});

test("the default profile gives the output of the reference implementation", () => {
  const bytes = Buffer.alloc(64, 1);
  stretchInPlace(bytes, 65536, 3, 4);
  assert.equal(
    bytes.toString("hex"),
    "7ccf99f775bf69c8bb3381d0d5c7384c8e55d98976b3e7556aa6e87e351084d2576837de10f22d64ca2a908ca082637264533bf654178f4794a3828d5c9cb5e7",
  );
});

test("the memory after a hash does not depend on its input", () => {
  const hashAndCopyMemory = () => {
    stretchInPlace(randomBytes(64), 1024, 3, 4);
    return Buffer.from(memory.buffer.slice());
  };
  hashAndCopyMemory(); // The allocator reaches its steady state.
  assert.equal(hashAndCopyMemory().compare(hashAndCopyMemory()), 0);
});
