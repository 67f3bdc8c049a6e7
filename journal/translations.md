# Translations and branding

## Problem

The page's texts were in its script and the mail's in the program, so a provider could change neither. The cold load had to keep its round trips and its content security policy.

## How the page gets its texts

| Option | Cost |
|---|---|
| A bundle for each language | An override would need the provider to run Vite |
| The catalog in the document | About 16 KB with every page, because the document is neither cached nor compressed |
| `fetch` from the script | A round trip |
| A script that the document names (chosen) | One more request, in parallel and immutable. The server merges the overrides at its start. |

The script's URL has its digest in the query, as that of `cluster.json` has. So an instance with other texts still answers, and the browser does not cache that answer.

With Fluent's runtime and without the texts, the page's script grew from 25.5 to 27.7 KB (Brotli). The English catalog adds about 4.8 KB (gzip). The cold load has about 340 KB.

## Mistakes

A file without a use, an unknown key or variable, a layout without the link, and a URL that the policy would block each stop the start. A missing key only gets a warning,
or each release that adds a text would stop a provider with its own language. References between messages are refused: `{ email }` for `{ $email }` is valid Fluent, and they allow cycles.

## The language of a notice

The language of the browser that causes it would let a thief choose one that the owner cannot read. So the account stores it, and only a completed link replaces it.
That happens in the transaction of a login that changes the account, so a plain login writes nothing more.
