package com.dalmorapay.retrace;

import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Submits triggers to the agent from a bounded pool of threads. */
final class TriggerClient {
  private static final int MAX_PENDING_TRIGGERS = 1024;
  private static final int THREAD_COUNT = 32;

  private final Agent agent;
  private final Exporter exporter;
  private final ThreadPoolExecutor pool =
      new ThreadPoolExecutor(
          THREAD_COUNT,
          THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MAX_PENDING_TRIGGERS - THREAD_COUNT),
          task -> Exporter.createDaemonThread("retrace-trigger", task));

  TriggerClient(Agent agent, Exporter exporter) {
    this.agent = agent;
    this.exporter = exporter;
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
    exporter.awaitFlush();
    JsonObject request = new JsonObject();
    request.addProperty("trace_id", traceId);
    request.addProperty("name", name);
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (AgentConnection connection = new AgentConnection(agent)) {
      body.write(request.toString().getBytes(StandardCharsets.UTF_8));
      AgentConnection.Response response =
          connection.postBody("/api/v1/triggers", "application/json", body);
      if (response.status == 202) {
        return new String[] {"accepted", ""};
      }
      JsonObject error = response.parseJson().getAsJsonObject("error");
      return new String[] {error.get("code").getAsString(), error.get("message").getAsString()};
    } catch (IOException | RuntimeException e) {
      return new String[] {"unavailable", "agent at " + agent.url + ": " + e};
    }
  }
}
