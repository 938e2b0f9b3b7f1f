// Which majority a question needs, in words, for the ballot and the result.
import type { Majority, Rule } from "../protocol/questions.ts";
import { percentage, t } from "./texts.ts";

function inWords({ numerator, denominator, inclusive }: Majority): string {
  if (!inclusive && 2 * numerator === denominator) return t("rule.half");
  // The definition holds "55%" as 11/20.
  const wasPercentage = denominator > 4 && 10_000 % denominator === 0;
  const share = wasPercentage ? percentage(numerator / denominator) : `${numerator}/${denominator}`;
  return t(inclusive ? "rule.least" : "rule.more", { share });
}

/** `forAll` if it is said once, for every motion on the ballot. */
export function ruleText(
  { options, majority, abstain, method, unopposed }: Rule,
  forAll = false,
): string {
  if (method !== "votes") return t(`rule.${method}`);
  if (majority.numerator === 0) return t("result.plurality");
  const motion = forAll ? "rule.motions" : "rule.motion";
  const needs = t(options.length > 0 || unopposed ? "rule.option" : motion, {
    majority: inWords(majority),
  });
  return abstain ? `${needs} ${t("rule.abstain")}` : needs;
}

/** What to say once at the top, if the ballot has several motions, all alike, and nothing else. */
export function commonRuleText(rules: Rule[]): string | undefined {
  if (rules.length < 2 || rules.some((rule) => rule.options.length > 0 || rule.unopposed))
    return undefined;
  const [text, ...others] = new Set(rules.map((rule) => ruleText(rule, true)));
  return others.length === 0 ? text : undefined;
}
