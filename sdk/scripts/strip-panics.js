// Usage: node strip-panics.js MODULE
// Replaces the standard library's panic functions by the trap in which they end. This target prints no
// panic message, so the only effect is that `wasm-opt` can remove the code that formats them.

import { readFileSync, writeFileSync } from "node:fs";

import binaryen from "binaryen";

const PANIC_FUNCTION = /^core(\[\w+\])?::(panicking::|cell::panic_|[\w:]*_fail(ed)?$)/;

const isDiverging = (body) =>
  binaryen.getExpressionType(body) === binaryen.unreachable &&
  !binaryen.emitText(body).includes("(return");

const path = process.argv[2];
const module = binaryen.readBinary(readFileSync(path));
for (let index = 0; index < module.getNumFunctions(); index++) {
  const { name, body } = binaryen.getFunctionInfo(module.getFunctionByIndex(index));
  if (PANIC_FUNCTION.test(name) && isDiverging(body)) {
    binaryen.Function.setBody(module.getFunction(name), module.unreachable());
  }
}
binaryen.setDebugInfo(true);
writeFileSync(path, module.emitBinary());
