// The parts of WebAssembly's binary format that the build's scripts write.

const CUSTOM_SECTION_ID = 0;

export function encodeLeb128(value) {
  return value < 128
    ? Buffer.of(value)
    : Buffer.of(128 | (value & 127), ...encodeLeb128(value >> 7));
}

export function prefixLength(content) {
  return Buffer.concat([encodeLeb128(Buffer.byteLength(content)), Buffer.from(content)]);
}

export function encodeCustomSection(name, content) {
  const body = Buffer.concat([prefixLength(name), content]);
  return Buffer.concat([Buffer.of(CUSTOM_SECTION_ID), prefixLength(body)]);
}
