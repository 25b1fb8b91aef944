// Refreshes the page. If the node does not answer, the last state stays, below links to other nodes.
const refreshIntervalMilliseconds = 3000;
const requestTimeoutMilliseconds = 8000;

async function refreshPage() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    if (!response.ok) {
      throw new Error(`status is ${response.status}, expected 200`);
    }
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    document.title = page.title;
    const scrollOffsets = Array.from(document.querySelectorAll("section"), (section) => [section.id, section.scrollLeft]);
    for (const id of ["headline", "state"]) {
      document.getElementById(id).replaceWith(page.getElementById(id));
    }
    for (const [id, offset] of scrollOffsets) {
      document.getElementById(id)?.scrollTo(offset, 0);
    }
  } catch {
    document.title = "cellindex: no answer";
    document.getElementById("stale").hidden = false;
  }
  setTimeout(refreshPage, refreshIntervalMilliseconds);
}

setTimeout(refreshPage, refreshIntervalMilliseconds);
