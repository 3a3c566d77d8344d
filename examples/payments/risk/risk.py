"""Checks a payment against the ledger, and rejects and triggers a stolen card. It runs on asyncio under gunicorn."""

import asyncio
import os

import httpx
from fastapi import FastAPI, Request, Response
from opentelemetry import trace

import retrace_otel

app = FastAPI()
client = httpx.AsyncClient(base_url=os.environ["PROXY_URL"], timeout=60, trust_env=False)


@app.post("/risk")
async def check_payment(request: Request, card: str = "", risk_delay_ms: int = 0) -> Response:
    if risk_delay_ms:
        print(f"delaying {trace.get_current_span().get_span_context().trace_id:032x}", flush=True)
        await asyncio.sleep(risk_delay_ms / 1000)
    response = await client.post(f"/ledger?{request.url.query}")
    if card == "stolen":
        print("trigger:", await asyncio.wrap_future(retrace_otel.trigger("risk_rejected")), flush=True)
        return Response(status_code=403)
    return Response(status_code=response.status_code)
