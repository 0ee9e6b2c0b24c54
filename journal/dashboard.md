# The dashboard

It shows text that uploaded programs wrote, and pages that workers drew, to people who hold tokens.
The alternatives below were reasoned about, not built.

- **Drawn on the server, with no script.** The policy can then forbid scripts outright, so a slip in
  escaping would still run nothing. The price is a reload every ten seconds in place of live updates.
- **The chart is SVG from the same templates.** A plotting library would fix its colours and size on
  the server; these bars take the reader's theme and width from the style sheet.
- **A diagram is the worker's HTML, in a sandbox.** Drawing it from the worker's data with our own
  script would trust less, but ties each coordinator to the version of the worker that drew it. The
  frame has `sandbox`, and so has the response's header, for one that is opened by itself. A test's
  lying worker draws a page that tries six ways out. Such a page can still show something false, and
  opened by itself it can send its own tab elsewhere.
- **The cookie is a digest of the token.** Cookies go to every port of a host, and a token can run
  programs on the farm. The digest opens only pages, dies with its token, and needs no table of sessions.
- **It asks only what the API asks.** Shares are counted from the leases that are out, which is
  coarse on a small farm, but needs no new table.

## What looking at it found

With a live farm behind it, three things were wrong that no test had said.

- A diagram scrolls its selection into view, and so scrolled the finding's heading off the screen.
  That page now fits the window.
- A finding was shown as gone while its campaign was still finding it, because somebody else's later
  build had passed its plan. It is now gone only once that campaign is over.
- Workers that a scheduler had retired were listed above the living ones.

Stopping the database under a real Prometheus found a fourth. `/metrics` needs a token, and tokens are
checked in the database, so the alert for a dead database could never fire. The one figure that it needs
is now given when no token can be checked.
