// Bundles the package's JavaScript. Modules that several entry points use become shared chunks.

const entryNames = [
  "browser/index",
  "browser/worker",
  "node/index",
  "node/worker",
  // Tests import these two.
  "generated/splitpass",
  "node/expiring-store",
];

export default {
  input: Object.fromEntries(entryNames.map((name) => [name, `./src/${name}`])),
  external: /^node:/,
  transform: { target: "es2022" },
  output: {
    dir: "dist",
    chunkFileNames: "[name].js",
    minify: { mangle: { keepNames: { class: true, function: false } } },
  },
};
