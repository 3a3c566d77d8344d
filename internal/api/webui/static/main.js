// Loads the other modules. A browser never repeats a failed import, so after one it reloads once the server answers.

const RETRY_INTERVAL_MS = 3000;

async function reloadWhenAvailable() {
  const response = await fetch(location.href, { method: 'HEAD', cache: 'no-store' }).catch(() => null);
  if (response?.ok) location.reload();
  else setTimeout(reloadWhenAvailable, RETRY_INTERVAL_MS);
}

import('./router.js').catch((error) => {
  setTimeout(reloadWhenAvailable, RETRY_INTERVAL_MS);
  console.warn(error);
});
