package com.dalmorapay.retrace;

/** The outcome of {@link Retrace#trigger}. */
public final class TriggerResult {
  private final String code;
  private final String message;
  private final boolean isStored;

  TriggerResult(String code, String message, boolean isStored) {
    this.isStored = isStored;
    this.code = code;
    this.message = message;
  }

  /** Reports whether the trigger is durable. */
  public boolean isAccepted() {
    return code.equals("accepted");
  }

  /** Reports whether the spans that the agents held at the trigger are durable too. */
  public boolean isStored() {
    return isStored;
  }

  /** Returns "accepted", or an error code of the HTTP API such as "overloaded" or "unavailable". */
  public String getCode() {
    return code;
  }

  /** Returns the cause of the error, or an empty string. */
  public String getMessage() {
    return message;
  }

  @Override
  public String toString() {
    return isAccepted() ? code : code + ": " + message;
  }
}
