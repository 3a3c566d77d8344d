// Loads the other modules. A browser never repeats a failed import, so after one it reloads once the server answers.
// The server inlines this file in index.html, so the path of an import must be valid from every page's URL too.

const RETRY_INTERVAL_MS = 3000;

async function reloadWhenAvailable() {
  const response = await fetch(location.href, { method: 'HEAD', cache: 'no-store' }).catch(() => null);
  if (response?.ok) location.reload();
  else setTimeout(reloadWhenAvailable, RETRY_INTERVAL_MS);
}

async function loadPage() {
  for (const link of document.querySelectorAll('link')) {
    if (link.rel === 'stylesheet' && !link.sheet?.cssRules.length) throw new Error(`The style sheet ${link.href} failed to load.`);
  }
  await import('../static/router.js');
}

loadPage().catch((error) => {
  setTimeout(reloadWhenAvailable, RETRY_INTERVAL_MS);
  console.warn(error);
});
