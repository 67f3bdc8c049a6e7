// Bundles the package's JavaScript. Modules that several entry points of a bundle use become chunks.

const createBundle = (...entryNames) => ({
  input: Object.fromEntries(entryNames.map((name) => [name, `./src/${name}`])),
  external: /^node:/,
  transform: { target: "es2022" },
  output: {
    dir: "dist",
    chunkFileNames: "[name].js",
    minify: { mangle: { keepNames: { class: true, function: false } } },
  },
});

export default [
  createBundle("browser/index", "node/index"),
  // A worker imports nothing, so that an application can copy its file.
  createBundle("browser/worker"),
  createBundle("node/worker"),
];
