// The files that `.dockerignore` admits to the build of `deploy/Containerfile`.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { test } from "node:test";

import dockerignore from "@balena/dockerignore";

import {
  BINARY,
  createTemporaryDirectory,
  runCommand,
  SDK_DIRECTORY,
} from "./support/processes.js";

const cwd = dirname(SDK_DIRECTORY);
const readFile = (path) => readFileSync(join(cwd, path), "utf8");
const rules = dockerignore().add(readFile(".dockerignore"));
const trackedPaths = runCommand("git", ["ls-files"], { cwd }).trim().split("\n");

test("no file of a cluster enters the build context, from any directory", () => {
  const directory = createTemporaryDirectory();
  runCommand(BINARY, ["dev", "--init-only", "--dir", directory]);
  const names = readdirSync(directory, { recursive: true });
  assert.ok(names.includes("operator-1/operator.key"));
  for (const parent of new Set(trackedPaths.map(dirname))) {
    const paths = names.flatMap((name) => [join(parent, name), join(parent, "cluster", name)]);
    assert.deepEqual(rules.filter(paths), []);
  }
});

test("every manifest and source enters it, with the files that the sources include", () => {
  const sources = trackedPaths.filter((path) => /Cargo\.(toml|lock)$|\/src\/.*\.rs$/.test(path));
  const includedPaths = sources
    .filter((path) => path.startsWith("crates/") || path.startsWith("examples/"))
    .flatMap((path) =>
      [
        ...readFile(path).matchAll(/"([\w./-]+\.(?:css|ftl|html|in|js|sql|svg|txt|json|yaml))"/g),
      ].map(([, name]) => join(dirname(path), name)),
    )
    .filter((path) => trackedPaths.includes(path) && !path.includes("/tests/"));
  assert.ok(includedPaths.some((path) => path.endsWith("common-passwords.txt")));
  assert.deepEqual(
    [...sources, ...includedPaths].filter((path) => rules.ignores(path)),
    [],
  );
});
