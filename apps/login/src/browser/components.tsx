import {
  type ComponentChildren,
  createContext,
  type InputHTMLAttributes,
  type VNode,
} from "preact";
import { useContext, useEffect, useId, useRef, useState } from "preact/hooks";

import { describeError } from "./api.js";
import { formatText } from "./texts.js";

type Children = { children?: ComponentChildren };

/** One step of a flow. It takes the focus, so that a screen reader announces it. */
export function View({ title, children }: { title: string } & Children) {
  const heading = useRef<HTMLHeadingElement>(null);
  useEffect(() => {
    document.title = formatText("document-title", { title });
    if (document.activeElement === document.body) heading.current?.focus();
  }, [title]);
  return (
    <main>
      <h1 ref={heading} tabIndex={-1}>
        {title}
      </h1>
      {children}
    </main>
  );
}

const NextView = createContext<(view: VNode) => void>(() => undefined);

/** Shows `children` until a form returns the next view. */
export function Flow({ children }: Children) {
  const [step, setStep] = useState<{ index: number; view?: VNode }>({ index: 0 });
  const showView = (view: VNode) => setStep(({ index }) => ({ index: index + 1, view }));
  return (
    <NextView.Provider key={step.index} value={showView}>
      {step.view ?? children}
    </NextView.Provider>
  );
}

interface FormProps extends Children {
  button: string;
  variant?: "primary" | "danger" | "secondary";
  /** Returns the next view, or a path to go to. */
  onSubmit: (getValue: (name: string) => string) => Promise<VNode | string>;
}

export function Form({ button, variant = "primary", onSubmit, children }: FormProps) {
  const showView = useContext(NextView);
  const [state, setState] = useState<{ isBusy?: boolean; error?: string }>({});
  // A second click can come before the next rendering.
  const isSubmitting = useRef(false);

  async function submit(form: HTMLFormElement): Promise<void> {
    if (isSubmitting.current) return;
    isSubmitting.current = true;
    setState({ isBusy: true });
    const data = new FormData(form);
    try {
      // Tabs share cookies and the backup of the recovery code, so their flows take turns.
      const next = await navigator.locks.request("login-flow", () =>
        onSubmit((name) => (data.get(name) as string | null) ?? ""),
      );
      if (typeof next === "string") location.replace(next);
      else showView(next);
    } catch (error) {
      setState({ error: await describeError(error) });
      isSubmitting.current = false;
    }
  }

  return (
    <form
      method="post"
      onSubmit={(event) => {
        event.preventDefault();
        void submit(event.currentTarget);
      }}
    >
      {children}
      {state.error && <p role="alert">{state.error}</p>}
      <button class={variant} aria-disabled={state.isBusy}>
        {button}
        {state.isBusy && <span aria-hidden="true">…</span>}
      </button>
      <span role="status" class="visually-hidden">
        {state.isBusy && formatText("working")}
      </span>
    </form>
  );
}

interface FieldProps extends Children {
  label: string;
  hint?: string;
  input: InputHTMLAttributes<HTMLInputElement>;
}

export function Field({ label, hint, input, children }: FieldProps) {
  const id = useId();
  const textAttributes = { autocapitalize: "none", spellcheck: false } as const;
  return (
    <div>
      <label for={id}>{label}</label>
      {hint && <small id={`${id}-hint`}>{hint}</small>}
      <div class="row">
        <input
          id={id}
          aria-describedby={hint && `${id}-hint`}
          required
          {...textAttributes}
          {...input}
        />
        {children}
      </div>
    </div>
  );
}

/** With `value`, it is read-only, and tells a password manager whose password the form has. */
export function AddressField({
  label = formatText("address-label"),
  value,
  defaultValue,
}: {
  label?: string;
  value?: string;
  defaultValue?: string;
}) {
  // The type `email` would refuse addresses that are not ASCII.
  const input = { name: "email", inputMode: "email", autocomplete: "username", defaultValue };
  return <Field label={label} input={{ ...input, ...(value && { value, readOnly: true }) }} />;
}

export function PasswordField({ label, isNew }: { label?: string; isNew?: boolean }) {
  const [isVisible, setVisible] = useState(false);
  const name = isNew ? "new-password" : "current-password";
  label ??= isNew ? formatText("new-password-label") : formatText("password-label");
  return (
    <Field
      label={label}
      hint={isNew ? formatText("new-password-hint") : undefined}
      input={{ name, autocomplete: name, ...(isVisible ? { type: "text" } : { type: "password" }) }}
    >
      <button type="button" onClick={() => setVisible(!isVisible)}>
        {isVisible ? formatText("hide-password") : formatText("show-password")}
        <span class="visually-hidden"> {label.toLowerCase()}</span>
      </button>
    </Field>
  );
}

export function CodeField({ isOptional = false }: { isOptional?: boolean }) {
  const input = { name: "code", autocomplete: "off", required: !isOptional };
  return <Field label={formatText("recovery-code-label")} input={input} />;
}
