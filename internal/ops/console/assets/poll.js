// A listing may wait twice for a node that has only just fallen silent.
const patience = 6000;

// poll fetches url() again and again, one call at a time and only while the page is
// visible. It returns the function that stops it.
export function poll({ url, every, onData, onError }) {
  const stopped = new AbortController();
  (async () => {
    while (!stopped.signal.aborted) {
      if (document.hidden) {
        await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
        continue;
      }
      const { data, problem } = await get(url(), AbortSignal.any([stopped.signal, AbortSignal.timeout(patience)]));
      if (stopped.signal.aborted) return;
      if (data) onData(data);
      else onError(problem);
      await new Promise((resolve) => setTimeout(resolve, data ? every() : 1000));
    }
  })();
  return () => stopped.abort();
}

async function get(url, signal) {
  try {
    const response = await fetch(url, { signal });
    return response.ok ? { data: await response.json() } : { problem: await response.text() };
  } catch {
    return { problem: "this node does not answer: every other node has the same console" };
  }
}
