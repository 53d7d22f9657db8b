import type { Board, Call } from "./board";
import { byId, toast } from "./dom";
import { type Overview, readOverview } from "./overview";

const TOKEN = "quayside-operator-token";

/** A link brings the token after its `#`, which is never sent. It is then taken out of the address. */
function takeTokenFromLink() {
  if (!location.hash) return;
  sessionStorage.setItem(TOKEN, location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
  byId<HTMLDialogElement>("sign-in").close();
}
takeTokenFromLink();
addEventListener("hashchange", takeTokenFromLink);

function askForToken(): Promise<unknown> {
  const [dialog, input] = [byId<HTMLDialogElement>("sign-in"), byId<HTMLInputElement>("token")];
  byId("token-refused").hidden = !sessionStorage.getItem(TOKEN);
  dialog.onsubmit = () => sessionStorage.setItem(TOKEN, input.value.trim());
  if (!dialog.open) dialog.showModal();
  return new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
}

async function request(path: string, init: RequestInit = {}): Promise<Response> {
  for (;;) {
    const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN) ?? ""}` };
    const response = await fetch(`../api/console/${path}`, { ...init, headers }).catch(() => {
      throw new Error("The console's program does not answer. Start it again.");
    });
    if (response.ok) return response;
    if (response.status !== 401) throw new Error(await response.text());
    await askForToken();
  }
}

export async function fetchBoard(query = ""): Promise<Board> {
  return (await request(`board?${query}`)).json();
}

export async function fetchOverview(query: string): Promise<Overview> {
  return readOverview(await (await request(`overview?${query}`)).arrayBuffer());
}

/** Tells the operator how it went, and says whether it went well. */
export async function call(what: Call, done: string): Promise<boolean> {
  try {
    toast("Asking the cluster…");
    await request("call", { method: "POST", body: JSON.stringify(what) });
    toast(done);
    return true;
  } catch (error) {
    toast(`Not done: ${(error as Error).message}`);
    return false;
  }
}
