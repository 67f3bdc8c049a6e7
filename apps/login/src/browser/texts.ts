// The page's texts, from `crates/splitpass-login/locales` and the provider's overrides.

import { FluentBundle, FluentResource } from "@fluent/bundle";
import type { ComponentChild } from "preact";

import { pageData } from "./page-data.js";

/** Set by a script that the document loads beside this one. */
declare const catalogSource: string;

/** It surrounds the name of an element in a formatted text. */
const MARKER = "\0";

const bundle = new FluentBundle(document.documentElement.lang, { useIsolating: false });
bundle.addResource(new FluentResource(catalogSource));

/** Returns the text of `key`. A value is never parsed, and nothing in the result is markup. */
export function formatText(key: string, values: Record<string, string | number> = {}): string {
  const pattern = bundle.getMessage(key)?.value;
  // During an upgrade, the catalog may be another release's.
  if (!pattern) return key;
  return bundle.formatPattern(pattern, { service: pageData.serviceName, ...values }, []);
}

/** As `formatText`, with `elements` as the values. */
export function renderText(key: string, elements: Record<string, ComponentChild>) {
  const markers = Object.keys(elements).map((name) => [name, MARKER + name + MARKER] as const);
  const parts = formatText(key, Object.fromEntries(markers)).split(MARKER);
  return parts.map((part, index) => (index % 2 === 0 ? part : elements[part]));
}
