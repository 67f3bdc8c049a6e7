import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { brotliCompressSync, gzipSync } from "node:zlib";

/** The script would request these files a round trip later, and the worker's after the module. */
const preloadPlugin = {
  name: "preload",
  transformIndexHtml: (_, { bundle }) =>
    [
      [/\.wasm$/, { rel: "preload", as: "fetch" }],
      [/\/worker-.*\.js$/, { rel: "modulepreload" }],
    ].map(([pattern, attributes]) => {
      const name = Object.keys(bundle).find((name) => pattern.test(name));
      if (!name) throw new Error(`no file of the bundle matches ${pattern}`);
      return {
        tag: "link",
        injectTo: "head",
        attrs: { ...attributes, href: `/${name}`, crossorigin: true },
      };
    }),
};

/** The server sends NAME.br or NAME.gz to a browser that accepts it. */
const compressionPlugin = {
  name: "compression",
  writeBundle({ dir }, bundle) {
    for (const name of Object.keys(bundle).filter((name) => name.startsWith("assets/"))) {
      const path = join(dir, name);
      const bytes = readFileSync(path);
      writeFileSync(`${path}.br`, brotliCompressSync(bytes));
      writeFileSync(`${path}.gz`, gzipSync(bytes, { level: 9 }));
    }
  },
};

export default {
  root: "src/browser",
  logLevel: "warn",
  plugins: [preloadPlugin, compressionPlugin],
  worker: { format: "es" },
  // The content security policy allows no inline resource.
  build: {
    outDir: "../../dist/browser",
    emptyOutDir: true,
    assetsInlineLimit: 0,
    rolldownOptions: { checks: { pluginTimings: false } },
  },
};
