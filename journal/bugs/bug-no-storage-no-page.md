# In a browser that refuses storage, the page did not join

**Found by** an independent test, in Chromium with all cookies blocked. af424dcd's page played there.

**How it showed.** The page stayed at "Joining" for good.

**Cause.** The fix that carries cues across a restore read `sessionStorage` as the page began, and that throws. The operator's token, on the page and in the console, had the same mistake.

**Fix.** All three go through `tabStorage`, which keeps for the page what the browser will not.

**Tests.** "a page joins in a browser that refuses storage" and "a token is kept for the page in a browser that refuses storage", in `web/venue/test`.

**Cost.** In such a browser a reload asks for the token again, and after a restore tells the lost seconds' cues again.
