// An application's directory, with the package and the tests' own tools in its `node_modules`.

import { cpSync, mkdirSync, symlinkSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";

import { createTemporaryDirectory, SDK_DIRECTORY } from "./processes.js";

/** Returns the directory. `files` maps relative paths to their text. */
export function createProject(files, packageNames = []) {
  const directory = createTemporaryDirectory();
  const modules = join(directory, "node_modules");
  for (const name of ["package.json", "dist"]) {
    cpSync(join(SDK_DIRECTORY, name), join(modules, "splitpass", name), { recursive: true });
  }
  for (const name of packageNames) {
    symlinkSync(join(SDK_DIRECTORY, "node_modules", name), join(modules, name));
  }
  for (const [path, text] of Object.entries({ "package.json": '{"type": "module"}', ...files })) {
    mkdirSync(dirname(join(directory, path)), { recursive: true });
    writeFileSync(join(directory, path), text);
  }
  return directory;
}
