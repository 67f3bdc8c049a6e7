// Usage: node strip-panics.js MODULE
// Replaces the standard library's panic functions by the trap in which they end. This target prints no
// panic message, so the only effect is that `wasm-opt` can remove the code that formats them.
// It also zeroes their source locations, which nothing reads afterwards.

import { readFileSync, writeFileSync } from "node:fs";

import binaryen from "binaryen";

const PANIC_FUNCTION = /^core(\[\w+\])?::(panicking::|cell::panic_|[\w:]*_fail(ed)?$)/;
/** Only a contended lock reaches these. With one thread that is a deadlock, and parking panics. */
const CONTENDED_LOCK_FUNCTION =
  /^parking_lot(::raw_mutex::RawMutex::(un)?lock_slow|_core::parking_lot::lock_bucket)\b/;
/** Only the panics of `unwrap` and `expect` format an error in this way, but their vtables stay. */
const ERROR_DEBUG_FUNCTION = /^<[\w:[\]]*Err(or)?(Kind)? as core(\[\w+\])?::fmt::Debug>::fmt\b/;
const LOCATION_BYTES = 16;
const MAX_PATH_BYTES = 256;

const isDiverging = (body) =>
  binaryen.getExpressionType(body) === binaryen.unreachable &&
  !binaryen.emitText(body).includes("(return");

/** Zeroes each `core::panic::Location`, which is a path's address and length, a line and a column. */
function zeroLocations(data, baseAddress) {
  const ranges = [];
  for (let offset = 0; offset + LOCATION_BYTES <= data.length; offset += 4) {
    const start = data.readUint32LE(offset) - baseAddress;
    const end = start + data.readUint32LE(offset + 4);
    if (start >= 0 && end - start < MAX_PATH_BYTES && end < data.length) {
      const isPath = /^[\w./+-]+\/\w+\.rs\0$/.test(data.toString("latin1", start, end + 1));
      if (isPath) ranges.push([start, end], [offset, offset + LOCATION_BYTES]);
    }
  }
  for (const [start, end] of ranges) data.fill(0, start, end);
}

const path = process.argv[2];
const module = binaryen.readBinary(readFileSync(path));
for (let index = 0; index < module.getNumFunctions(); index++) {
  const { name, body } = binaryen.getFunctionInfo(module.getFunctionByIndex(index));
  const isUnreachable = CONTENDED_LOCK_FUNCTION.test(name) || ERROR_DEBUG_FUNCTION.test(name);
  if (isUnreachable || (PANIC_FUNCTION.test(name) && isDiverging(body))) {
    binaryen.Function.setBody(module.getFunction(name), module.unreachable());
  }
}
binaryen.setDebugInfo(true);
const bytes = Buffer.from(module.emitBinary());
const { data, offset: baseAddress } = module.getDataSegmentInfo(module.getDataSegmentByIndex(0));
const dataOffset = bytes.indexOf(Buffer.from(data));
zeroLocations(bytes.subarray(dataOffset, dataOffset + data.byteLength), baseAddress);
writeFileSync(path, bytes);
