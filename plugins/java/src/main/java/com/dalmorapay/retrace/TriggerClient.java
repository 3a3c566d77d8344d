package com.dalmorapay.retrace;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.opentelemetry.api.trace.SpanId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Submits triggers to the agent from a bounded pool of threads. */
final class TriggerClient {
  private static final int MAX_PENDING_TRIGGERS = 1024;
  private static final int THREAD_COUNT = 32;

  private final Agent agent;
  private final Recorder recorder;
  private final QueueTriggers queue;
  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_PENDING_TRIGGERS - THREAD_COUNT),
          task -> Threads.createDaemonThread("retrace-trigger", task));

  TriggerClient(Agent agent, Recorder recorder, QueueTriggers queue) {
    this.agent = agent;
    this.recorder = recorder;
    this.queue = queue;
    pool.allowCoreThreadTimeOut(true);
  }

  /** Implements {@link Retrace#triggerFunction}. */
  CompletableFuture<String[]> submitTrigger(String name, String traceId) {
    long submitNanos = System.nanoTime();
    try {
      return CompletableFuture.supplyAsync(() -> sendTrigger(name, traceId, submitNanos), pool);
    } catch (RejectedExecutionException e) {
      String message = MAX_PENDING_TRIGGERS + " triggers of this process are pending";
      return CompletableFuture.completedFuture(new String[] {"overloaded", message});
    }
  }

  private String[] sendTrigger(String name, String traceId, long submitNanos) {
    long queuedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - submitNanos);
    if (queuedMillis > AgentConnection.REQUEST_TIMEOUT_MILLIS) {
      return new String[] {"overloaded", "the trigger was queued for " + queuedMillis + " ms"};
    }
    recorder.awaitFlush();
    long triggerId = ThreadLocalRandom.current().nextLong() | 1;
    try {
      String[] result = queue.sendTrigger(name, traceId, triggerId);
      return result == null ? postTrigger(name, traceId, SpanId.fromLong(triggerId)) : result;
    } catch (InterruptedException e) {
      return new String[] {"unavailable", "the trigger's thread was interrupted"};
    }
  }

  static String[] createAcceptance(boolean isStored) {
    return isStored ? new String[] {"accepted", "", "stored"} : new String[] {"accepted", ""};
  }

  private String[] postTrigger(String name, String traceId, String triggerId) {
    JsonObject request = new JsonObject();
    request.addProperty("trace_id", traceId);
    request.addProperty("name", name);
    request.addProperty("trigger_id", triggerId);
    try (AgentConnection connection = new AgentConnection(agent)) {
      byte[] body = request.toString().getBytes(StandardCharsets.UTF_8);
      AgentConnection.Response response =
          connection.postBody("/api/v1/triggers", "application/json", body, body.length);
      if (response.status == 202) {
        JsonElement stored = response.body.isEmpty() ? null : response.parseJson().get("stored");
        return createAcceptance(stored != null && stored.getAsBoolean());
      }
      JsonObject error = response.parseJson().getAsJsonObject("error");
      return new String[] {error.get("code").getAsString(), error.get("message").getAsString()};
    } catch (IOException | RuntimeException e) {
      return new String[] {"unavailable", "agent at " + agent.url + ": " + e};
    }
  }
}
