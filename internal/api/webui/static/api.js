// Requests to /api/v1. The bearer token is kept until the browser tab closes.

const TOKEN_KEY = 'retrace-token';

export function saveToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Sends a GET request, or a POST request if there is a body. An error has the HTTP status in its status field. */
export async function callAPI(path, body) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const response = await fetch(`/api/v1/${path}`, {
    method: body ? 'POST' : 'GET',
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    body: JSON.stringify(body),
  });
  if (response.ok) return response.json();
  const content = await response.json().catch(() => null);
  throw Object.assign(new Error(content?.error?.message ?? `HTTP status ${response.status}`), { status: response.status });
}
