// Computes the digest of a legacy hash from a row of the import's table. The import has parsed and
// bounded the parameters: see `crates/splitpass-import/src/hash`.

import { createCipheriv, createHash, pbkdf2, scrypt } from "node:crypto";
import { promisify } from "node:util";

import { loadPackage } from "./load-package.js";

export type HashParameters =
  | { algorithm: "bcrypt"; cost: number; salt: string; is_prehashed?: boolean }
  | {
      algorithm: "argon2";
      variant: "argon2d" | "argon2i" | "argon2id";
      version: number;
      memory_kib: number;
      iterations: number;
      parallelism: number;
      salt: string;
      length: number;
    }
  | {
      algorithm: "pbkdf2";
      function: string;
      iterations: number;
      salt: string;
      length: number;
    }
  | {
      algorithm: "firebase_scrypt";
      memory_cost: number;
      rounds: number;
      salt: string;
      length: number;
    };

const BCRYPT_DIGEST_LENGTH = 31;
const BCRYPT_KEY_LENGTH = 72;

/** Returns each digest that the old system may have computed, as `compute_digests` does in Rust. */
export function computeDigests(row: HashParameters, password: Buffer): Promise<Buffer[]> {
  const inputs = [password];
  const wrappedLength = (password.length + 1) % 256;
  const canWrap = row.algorithm === "bcrypt" && !row.is_prehashed && password.length >= 255;
  if (canWrap && wrappedLength < BCRYPT_KEY_LENGTH) {
    inputs.push(Buffer.alloc(BCRYPT_KEY_LENGTH, password.subarray(0, wrappedLength || 1)));
  }
  return Promise.all(inputs.map((input) => computeDigest(row, input)));
}

/** All the hash functions run on the thread pool of Node.js. */
async function computeDigest(row: HashParameters, password: Buffer): Promise<Buffer> {
  if (row.algorithm === "bcrypt") {
    const bcrypt = await loadPeer<typeof import("bcrypt")>("bcrypt");
    const input = row.is_prehashed ? createHash("sha256").update(password).digest("hex") : password;
    const hash = await bcrypt.hash(input, `$2b$${String(row.cost).padStart(2, "0")}$${row.salt}`);
    return Buffer.from(hash.slice(-BCRYPT_DIGEST_LENGTH));
  }
  const salt = Buffer.from(row.salt, "hex");
  if (row.algorithm === "pbkdf2") {
    return promisify(pbkdf2)(password, salt, row.iterations, row.length, row.function);
  }
  if (row.algorithm === "firebase_scrypt") {
    const costs = { N: 2 ** row.memory_cost, r: row.rounds };
    const key = await promisify<Buffer>((done) => scrypt(password, salt, 32, costs, done))();
    return createCipheriv("aes-256-ctr", key, Buffer.alloc(16)).update(Buffer.alloc(row.length));
  }
  const argon2 = await loadPeer<typeof import("argon2")>("argon2");
  return argon2.hash(password, {
    raw: true,
    type: argon2[row.variant],
    version: row.version,
    memoryCost: row.memory_kib,
    timeCost: row.iterations,
    parallelism: row.parallelism,
    salt,
    hashLength: row.length,
  });
}

function loadPeer<T>(name: string): Promise<T> {
  return loadPackage(name, `the table has ${name} hashes`);
}
