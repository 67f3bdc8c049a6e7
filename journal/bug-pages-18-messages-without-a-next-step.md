# Five messages were wrong or named no next step

- **Found by:** a language model that used the pages as users do.

| Case | Before | Now |
|---|---|---|
| A throttled account's link to a new address, on a new device | "Your address may have changed", and that device kept the link | The delay, and the browser in which it works. The login claims this link, so a failure leaves it free. |
| A link whose form another browser has submitted | "It has expired or was already used" | The error `link_claimed`: "Another browser has begun to use this link" |
| An owner's own guesses throttle a change | "Try again later" | The operators' delay, and a link to the reset |
| The current password or the address as the new password | Accepted | Refused by the page, since the library knows only the opaque username |
| A reset at the operators' cap | "Try again in a minute" | An hour, which bounds the sliding window, and the recovery code, which has no cap |

- **Rejected:** An `admit` ticket for a link to a new address. That link shows no control of the account, so a thief of a session would get further guesses.
- **Limit:** The operators do not report when their cap has room, so the hour is an upper bound. A suspended registrar key gives the same message.
  A reset cannot know the current password, and accepts it.
- **Tests:** `messages.test.ts`.
